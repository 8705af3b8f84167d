/** Measures the engine alone, with no cluster around it. */
package io.spinecut.bench.engine;
