import { byId, dress, element } from "./dom.js";
import { language, t } from "./language.js";

/** @import { Meeting, Reaction } from "../src/index.js" */

/** @type {Record<Reaction, [string, string]>} */
const looks = { like: ["👍", t("Like")], love: ["❤️", t("Love")], clap: ["👏", t("Applaud")], laugh: ["😂", t("Laugh")], wow: ["😮", t("Wow")], celebrate: ["🎉", t("Celebrate")] };

/** As long as the animation in talk.css, in milliseconds. */
const bubbleLasts = 2700;

/**
 * Adds the button to react with, and lets everybody's reactions rise beside the pictures.
 * @param {Meeting} meeting
 * @param {AbortSignal} signal
 */
export function addReactions({ activity }, signal) {
  const choices = Object.entries(looks).map(([reaction, [emoji, words]]) => {
    const onclick = () => activity.react(/** @type {Reaction} */ (reaction)).catch(() => {}); // one more or less is not worth a notice
    const button = element("button", { type: "button", className: "round", ariaLabel: words, title: words, onclick }, emoji);
    button.toggleAttribute("data-repeats");
    return button;
  });
  const menu = element("div", { id: "reactions", role: "group", ariaLabel: t("Reactions"), hidden: true }, ...choices);
  const button = element("button", { id: "react", className: "round", type: "button" });
  const sky = element("div", { id: "bubbles", ariaHidden: "true" });
  const show = (/** @type {boolean} */ open) => {
    menu.hidden = !open;
    button.ariaExpanded = String(open);
    dress(button, "smile", t("React"), open ? "on" : "");
  };
  show(false);
  button.onclick = () => show(Boolean(menu.hidden));
  menu.onkeydown = button.onkeydown = ({ key }) => {
    if (key !== "Escape") return;
    show(false);
    button.focus();
  };
  addEventListener("pointerdown", (event) => event.composedPath().some((node) => node === menu || node === button) || show(false), { signal });
  byId("tab-buttons").before(button, menu);
  byId("pictures").append(sky);
  signal.addEventListener("abort", () => [menu, button, sky].forEach((node) => node.remove()));
  signal.addEventListener("abort", activity.on("reactions", (counts) => {
    const bubbles = Object.entries(looks).map(([reaction, [emoji]]) => {
      const count = counts[/** @type {Reaction} */ (reaction)] ?? 0;
      return count > 0 ? element("span", {}, emoji, count > 1 ? element("small", {}, count.toLocaleString(language)) : "") : "";
    });
    const row = sky.appendChild(element("p", {}, ...bubbles));
    setTimeout(() => row.remove(), bubbleLasts);
  }));
}
