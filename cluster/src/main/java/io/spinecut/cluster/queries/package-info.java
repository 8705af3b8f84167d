/** A query's life on a coordinator: admit, pin, run, record. */
package io.spinecut.cluster.queries;
