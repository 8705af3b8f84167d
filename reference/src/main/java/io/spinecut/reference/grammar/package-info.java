/** Random texts from weighted grammars, and the grammar of queries. */
package io.spinecut.reference.grammar;
