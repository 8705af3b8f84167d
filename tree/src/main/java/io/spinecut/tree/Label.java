package io.spinecut.tree;

/** A row's kind, its name as written ("" if it has none) and its JSON type. */
public record Label(NodeKind kind, String name, JsonType type) {}
