/** Ingest speed and stored size, beside Aalto and Jackson. */
package io.spinecut.bench.ingest;
