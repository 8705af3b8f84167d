/** Full size without the data: a coordinator over simulated workers, and a model of the wait. */
package io.spinecut.bench.scale;
