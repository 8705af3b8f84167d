/** XML and JSON to tokens and back. */
package io.spinecut.formats;
