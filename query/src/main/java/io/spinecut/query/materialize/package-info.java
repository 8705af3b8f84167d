/** Chooses a projection's columns, lists its rows in the order of their keys, and spells them. */
package io.spinecut.query.materialize;
