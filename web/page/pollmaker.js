import { fits } from "./composer.js";
import { element, setText } from "./dom.js";
import { Outbox } from "./outbox.js";

/** @import { Meeting } from "../src/index.js" */
/** @import { Problem } from "./composer.js" */

/** The relays' limits. */
const mostOptions = 10;
const mostOptionBytes = 100;

/** @type {(question: string, options: string[]) => string} */
function flawIn(question, options) {
  if (!question) return "Write a question.";
  if (!fits(question)) return "The question is too long.";
  if (options.length < 2 || options.length > mostOptions) return `Give 2 to ${mostOptions} options, one on each line.`;
  const long = options.findIndex((option) => !fits(option, mostOptionBytes));
  return long < 0 ? "" : `Option ${long + 1} is too long.`;
}

/** A host's form for a new poll. Its outbox keeps the question as the first line, and the options after it. */
export class PollMaker {
  #meeting;
  #note = element("p", { className: "faint" }, "Only the stage sees a poll that is opened backstage. Once live, you can open it for everybody.");

  /**
   * @param {Meeting} meeting
   * @param {Problem} problem
   * @param {() => void} onopened
   */
  constructor(meeting, problem, onopened) {
    this.#meeting = meeting;
    const outbox = new Outbox(meeting, "poll");
    const [keptQuestion = "", ...keptOptions] = outbox.kept.text.split("\n");
    const question = element("input", { name: "question", value: keptQuestion, required: true, dir: "auto", autocomplete: "off" });
    const options = element("textarea", { name: "options", value: keptOptions.join("\n"), required: true, dir: "auto", rows: 4 });
    const open = element("button", { className: "primary" }, "Open the poll");
    const form = element("form", {}, element("label", {}, "Question", question), element("label", {}, "Options, one on each line", options), this.#note, outbox.aside.label, open, outbox.node);
    this.node = element("details", { open: outbox.kept.text !== "" }, element("summary", {}, "New poll"), form);
    const keepText = (backstage = outbox.kept.backstage) => outbox.write(`${question.value}\n${options.value}`.trimEnd(), backstage);
    form.oninput = () => keepText();
    const send = async (/** @type {import("./outbox.js").Letter} */ letter) => {
      keepText(letter.draft.backstage);
      open.disabled = true;
      const opened = await problem.attempt(outbox.send(letter));
      open.disabled = false;
      this.node.open = !opened;
      if (!opened) return options.focus();
      form.reset();
      keepText();
      onopened();
    };
    outbox.kept.sending.forEach(send);
    form.onsubmit = (event) => {
      event.preventDefault();
      const choices = options.value.split("\n").map((line) => line.trim()).filter(Boolean);
      const flaw = flawIn(question.value.trim(), choices);
      if (flaw) setText(problem.node, flaw);
      else void send(outbox.seal({ text: question.value, options: choices }));
    };
  }

  draw() {
    this.node.hidden = this.#meeting.role !== "host";
    this.#note.hidden = !this.#meeting.backstage;
  }
}
