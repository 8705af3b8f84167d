/** What every format shares: bytes, encodings, slices, positions and errors. */
package io.spinecut.formats.source;
