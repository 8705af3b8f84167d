/** The clients, which use only the HTTP API. */
package io.spinecut.checker.load;
