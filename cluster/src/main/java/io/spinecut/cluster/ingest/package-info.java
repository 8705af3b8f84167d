/**
 * From a streamed source to a committed version, in two stages.
 *
 * <p>First {@link io.spinecut.cluster.ingest.Receiver}s, any number on any coordinators, cut byte
 * ranges into slices, have workers tokenize them into drafts, and record checkpoints. Then one
 * {@link io.spinecut.cluster.ingest.Finisher} plans the spine cut, has workers seal the chunks,
 * confirms three copies of everything, and commits. Files are named by their content and nothing is
 * deleted before the upload ends, so any step may be repeated, or run twice at once.
 */
package io.spinecut.cluster.ingest;
