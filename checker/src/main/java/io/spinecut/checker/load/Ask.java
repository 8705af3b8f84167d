package io.spinecut.checker.load;

import io.spinecut.checker.model.Question;

/**
 * A query under its ID.
 *
 * @param version 0 for the latest
 */
public record Ask(String id, String document, boolean json, Question question, long version) {}
