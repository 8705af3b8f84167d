/**
 * Analysts' queries on the generated dumps. Their answers come from the generator's typed records,
 * block by block on every core, with no parser and nothing of the engine.
 */
package io.spinecut.reference.workload.dump;
