/** JSON and JSON Lines to tokens and back. */
package io.spinecut.formats.json;
