// The sign that the meeting is being recorded, and the hosts' switch.

import { confirmThen, rest } from "./clicks.js";
import { byId, setText } from "./dom.js";
import { t } from "./language.js";

/** @import { Meeting } from "../src/index.js" */

/** How long a host may take to notice that another has pressed the switch, in milliseconds. */
const noticeSpan = 1000;

const stopping = { question: "Stop recording?", consequence: "What has been recorded is kept. Starting again makes another recording.", yes: "Stop and keep it" };

const warnings = ["Nothing is being recorded just now: no server can save it.", "The recording has only one copy just now, so a server's failure could lose some of it."];

export class Recording {
  #meeting;
  #tell;
  /** As last drawn. @type {string | undefined} */
  #id;

  /**
   * @param {Meeting} meeting
   * @param {(words: string) => void} tell
   * @param {(action: Promise<{unreached: string[]}>, otherwise: string) => void} attempt
   */
  constructor(meeting, tell, attempt) {
    this.#meeting = meeting;
    this.#tell = tell;
    byId("record").onclick = () => {
      if (meeting.recording) confirmThen(stopping, () => attempt(meeting.host.stopRecording(), "still told that they are recorded"));
      else attempt(meeting.host.startRecording(), "not recorded yet");
    };
  }

  draw() {
    const { recording, role, backstage } = this.#meeting;
    setText(byId("recorded"), !recording ? "" : backstage ? t("Recording paused") : t("Recording"));
    setText(byId("record"), recording ? "Stop recording" : "Record");
    byId("record").hidden = role !== "host";
    setText(byId("recording-note"), warnings[recording?.copies ?? warnings.length] ?? "");
    if (recording?.id === this.#id) return;
    this.#id = recording?.id;
    rest(byId("record"), noticeSpan);
    this.#tell(recording ? t("This meeting is being recorded.") : t("The recording has stopped."));
  }
}
