/**
 * Runs supersteps on workers. {@link io.spinecut.cluster.scheduler.Scheduler} decides, as a state
 * machine without threads; {@link io.spinecut.cluster.scheduler.Dispatcher} gives it a clock and a
 * network; {@link io.spinecut.cluster.scheduler.TaskService} is the worker's end.
 */
package io.spinecut.cluster.scheduler;
