/** The catalog's share of a query's wait, measured on real voter processes. */
package io.spinecut.bench.catalog;
