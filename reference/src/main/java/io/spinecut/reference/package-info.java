/** Sequential evaluators that check the engine. */
package io.spinecut.reference;
