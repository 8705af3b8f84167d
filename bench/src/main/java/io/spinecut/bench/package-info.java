/** Load drivers, peers and the designs that lost a comparison. */
package io.spinecut.bench;
