/** The rows of a result as text. */
package io.spinecut.formats.table;
