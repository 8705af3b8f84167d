package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.ColumnType;
import java.util.Map;

/** A stored version, and the types that its sources' columns were read with, if they had none. */
public record Ingested(Version version, Map<String, ColumnType> columns) {}
