package io.spinecut.cluster.scheduler;

import java.util.List;

/**
 * What a worker sends on a call every few milliseconds.
 *
 * @param busy whether tasks of other calls, perhaps another coordinator's, wait for its threads
 * @param stalledNanos how long the call's oldest running task has run; if it has none running, how
 *     long the worker has had work and ended no task. Waiting in line is thus no stall
 * @param cold whether the call's tasks spend most of their time waiting for the disk
 */
public record Batch(List<Outcome> outcomes, boolean busy, long stalledNanos, boolean cold) {}
