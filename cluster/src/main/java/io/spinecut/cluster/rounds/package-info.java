/**
 * Long work in many rounds of tasks. Unlike a query's exchange, it keeps what each round makes on a
 * replicated shelf and frees it once it is read, so a lost worker costs only its running tasks.
 */
package io.spinecut.cluster.rounds;
