/** Query syntax, plans, kernels and the superstep driver. */
package io.spinecut.query;
