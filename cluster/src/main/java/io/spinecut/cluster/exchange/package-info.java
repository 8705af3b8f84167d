/** Carries {@link io.spinecut.query.exchange}'s runs between workers, and schedules its rounds. */
package io.spinecut.cluster.exchange;
