package io.spinecut.cluster.ingest;

import io.spinecut.cluster.storage.Peers;

/** What all the uploads of one coordinator share. */
record Services(
    Peers peers,
    IngestService.Network network,
    Roster roster,
    NewFiles newFiles,
    SliceMemory memory) {}
