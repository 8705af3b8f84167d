/** The designs that lost to pairing at ingest, column kernels and separate scans. */
package io.spinecut.bench.designs;
