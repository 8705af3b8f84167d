/** Seeded documents of every shape. */
package io.spinecut.synthetic;
