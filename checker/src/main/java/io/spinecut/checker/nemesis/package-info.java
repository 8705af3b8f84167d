/** Faults, and their seeded schedule. */
package io.spinecut.checker.nemesis;
