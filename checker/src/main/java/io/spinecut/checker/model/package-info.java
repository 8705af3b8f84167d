/** Documents and queries, with the checker's own arithmetic for their answers. */
package io.spinecut.checker.model;
