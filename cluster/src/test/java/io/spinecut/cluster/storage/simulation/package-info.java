/** Runs the real ingest, healing and deletion code on a seeded clock, network and disks. */
package io.spinecut.cluster.storage.simulation;
