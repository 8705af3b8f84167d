/** What every stored file shares: its frame, checksums, versions and compression. */
package io.spinecut.tree.file;
