/** What an exchange moves: blocks of rows, each in a bucket, and runs that have them in order. */
package io.spinecut.query.rows;
