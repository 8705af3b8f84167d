/**
 * Lists and reads the files of object stores and web servers, as far as a worker's settings allow.
 */
package io.spinecut.cluster.remote;
