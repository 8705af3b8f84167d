/** Catalog, storage, ingest, scheduler and HTTP API. */
package io.spinecut.cluster;
