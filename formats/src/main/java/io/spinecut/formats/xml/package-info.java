/** XML to tokens and back. */
package io.spinecut.formats.xml;
