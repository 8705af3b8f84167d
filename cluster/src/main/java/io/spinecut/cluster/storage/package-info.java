/**
 * Immutable files on workers, where their copies live, and keeping three of each.
 *
 * <p>A worker's {@link io.spinecut.cluster.storage.WorkerStore} never decides anything: it stores,
 * copies and deletes what a coordinator tells it to. The decisions are the {@link
 * io.spinecut.cluster.storage.Healer}'s, and take effect by compare-and-set in the catalog.
 */
package io.spinecut.cluster.storage;
