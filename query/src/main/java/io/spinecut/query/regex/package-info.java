/**
 * Regular expressions on UTF-8, by automata that are built as the text needs them. RE2/J says what
 * is well-formed and what each character class holds, and finds capturing groups.
 */
package io.spinecut.query.regex;
