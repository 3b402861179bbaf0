// Puts the meeting's chat, questions, polls, captions and reactions on the page.

import { addCaptionDesk, Captions } from "./captions.js";
import { Chat } from "./chat.js";
import { RuleEditor } from "./composer.js";
import { t } from "./language.js";
import { Polls } from "./polls.js";
import { Questions } from "./questions.js";
import { addReactions } from "./reactions.js";

/** @import { Meeting } from "../src/index.js" */

/**
 * @param {Meeting} meeting
 * @param {(words: string) => void} tell Shows a notice.
 * @param {AbortSignal} signal
 */
export function addTalk(meeting, tell, signal) {
  const editor = new RuleEditor(meeting);
  const chat = new Chat(meeting, editor);
  const captions = new Captions(meeting, signal);
  const parts = [chat, captions, new Questions(meeting, editor, signal), new Polls(meeting, signal)];
  addReactions(meeting, signal);
  if (meeting.me?.captioner || meeting.me?.role === "host") addCaptionDesk(meeting);
  const draw = () => parts.forEach((part) => part.draw());
  const stops = [
    meeting.on("change", draw),
    meeting.activity.on("change", draw),
    meeting.activity.on("item", (item) => {
      chat.note(item);
      captions.note(item);
      if (item.kind === "poll" && !item.state && meeting.role !== "host") tell(t("A host has opened a poll."));
    }),
  ];
  for (const stop of stops) signal.addEventListener("abort", stop);
  draw();
}
