import { element } from "../dom.js";

const TOKENS = new RegExp(
  [
    String.raw`(?<comment>\(:[^]*?(?::\)|$))`,
    `(?<string>"[^"]*"?|'[^']*'?)`,
    String.raw`(?<variable>[$@][\p{L}_][\p{L}\d_.-]*)`,
    String.raw`(?<keyword>(?<!/)(?:for|let|in|where|group|order|by|descending|return|if|then|else|otherwise|and|or|div|idiv|mod|some|every|satisfies|declare|function)(?=\s))`,
    String.raw`(?<call>[\p{L}_][\p{L}\d_.-]*(?=\(|::))`,
    String.raw`(?<literal>\d+(?:\.\d+)?)`,
    String.raw`[\p{L}_][\p{L}\d_.-]*|[^]`,
  ].join("|"),
  "gu",
);

/**
 * The text in coloured tokens. Only the server parses queries: this is a guess made for the eye.
 *
 * @param {string} text
 * @param {number} mistake the index of the character to mark, or -1
 */
export function highlight(text, mistake) {
  const painted = document.createDocumentFragment();
  // The extra space can carry a mark at the very end, and keeps a last empty line from collapsing.
  for (const { 0: token, index, groups = {} } of `${text} `.matchAll(TOKENS)) {
    const kind = Object.keys(groups).find((name) => groups[name] !== undefined);
    if (mistake >= index && mistake < index + token.length) {
      painted.append(element("mark", {}, token));
    } else {
      painted.append(kind ? element("span", { class: kind }, token) : token);
    }
  }
  painted.normalize();
  return painted;
}
