/** Results of any size: their files on the workers, their record in the catalog, their formats. */
package io.spinecut.cluster.results;
