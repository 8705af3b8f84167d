/** A forum with a key for every post, and answers to questions about it from plain arrays. */
package io.spinecut.bench.keys;
