/**
 * Spinecut beside DuckDB, Saxon and BaseX. {@code bench/peers.sh} runs it; releases leave it out.
 */
package io.spinecut.bench.peers;
