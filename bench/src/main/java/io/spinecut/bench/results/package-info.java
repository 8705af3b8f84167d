/** How fast large results reach one client. */
package io.spinecut.bench.results;
