/** The Java client of the HTTP API. */
package io.spinecut.client;
