package io.spinecut.tree;

/**
 * A column of dates or timestamps that are all written in one form and one zone.
 *
 * @param ticks what each one's clock shows, counted from 1970
 * @param seconds how many seconds a whole tick has: a day's for dates, and otherwise one
 * @param earliest the text of the least ticks, which tells the form and the zone
 */
public record Timestamps(Limb ticks, int seconds, Slice earliest) {}
