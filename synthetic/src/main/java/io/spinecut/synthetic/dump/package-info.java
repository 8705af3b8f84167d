/** Seeded documents in the schemas of real dumps, as typed records and as text. */
package io.spinecut.synthetic.dump;
