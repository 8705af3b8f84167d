import { element } from "./dom.js";
import { problem } from "./widgets.js";

export function brand() {
  return element(
    "h1",
    { class: "brand" },
    element("img", { src: "icon.svg", alt: "" }),
    "Spinecut",
  );
}

/**
 * @param {(token: string) => void} signIn
 * @param {Error} [reason] why the last token was given up
 */
export function signInForm(signIn, reason) {
  const token = element("input", {
    type: "password",
    required: true,
    pattern: "\\s*[!-~]+\\s*",
    autocomplete: "current-password",
  });
  const form = element(
    "form",
    { class: "card sign-in" },
    brand(),
    element("label", {}, "Token", token),
    reason && problem(reason),
    element("button", { class: "primary" }, "Sign in"),
    element(
      "p",
      { class: "note" },
      "An administrator makes one with ",
      element("code", {}, "spinecut token create"),
      ". On a local cluster, it is in ",
      element("code", {}, "cluster.json"),
      ". This tab keeps it until you close it or sign out.",
    ),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    signIn(token.value.trim());
  });
  return form;
}
