import { sleep } from "../src/async.js";
import { MeetingError, readToken } from "../src/index.js";
import { reasonOf } from "../src/protocol.js";
import { malformed } from "../src/tokens.js";
import { showPicture, startWords } from "./billing.js";
import { testConnection } from "./check.js";
import { bindChoices } from "./choices.js";
import { byId, setText, showScreen } from "./dom.js";
import { askEvery, awaitReadmission, checkInvitation, demoEntry, invitedEntry, learnRelays } from "./entry.js";
import { nameOf, t } from "./language.js";
import { tokenIn } from "./links.js";
import { memory, remember } from "./memory.js";
import { offerRecordings } from "./replay.js";
import { linkedMeeting, signIn } from "./signin.js";
import { bannedOf, banWords } from "./standing.js";
import { followEvent } from "./translate.js";
import { bars, failureWords, forbiddenWords, isRemoval } from "./words.js";

/** @import { Claims, EventDetails, Kind } from "../src/index.js" */
/** @import { Devices } from "./devices.js" */
/** @import { Entry, Site } from "./entry.js" */

const levelEvery = 80;

/** Where a person checks their camera and microphone before they join. No device starts until the invitation has been checked. */
export class Lobby {
  #devices;
  #demo;
  #token = byId("token", HTMLInputElement);
  #name = byId("name", HTMLInputElement);
  #rooms = byId("room-choice", HTMLSelectElement);
  /** Counts reviews, so that the answer to an earlier one is dropped. */
  #reviews = 0;
  #refused = false;
  /** The event has been held. A join would begin its next meeting. */
  #over = false;
  #stopLevel = () => {};

  /**
   * @param {Site} site
   * @param {Devices} devices
   * @param {(entry: Entry) => Promise<void>} join
   */
  constructor({ demo }, devices, join) {
    this.#devices = devices;
    this.#demo = demo;
    devices.bindButton(byId("lobby-camera"), "camera");
    devices.bindButton(byId("lobby-microphone"), "microphone");
    bindChoices(devices, byId("lobby-devices"));
    devices.on("track", (kind) => this.#preview(kind));
    devices.on("wish", () => this.#notePreview());
    devices.on("problem", (words) => setText(byId("device-problem"), words));

    for (const id of ["name-field", "room-field", "status-link", "organise-link"]) byId(id).hidden = !demo;
    byId("status-link", HTMLAnchorElement).href = demo?.status ?? "";
    this.#token.value = memory.token;
    this.#name.value = memory.name;
    this.#rooms.append(...(demo?.rooms ?? []).map(({ name, title }) => new Option(title, name, false, name === memory.room)));
    this.#name.oninput = () => this.#keepFields();
    this.#token.oninput = this.#rooms.onchange = () => {
      this.#keepFields();
      this.#review();
    };
    byId("test-connection").onclick = () => this.#test();
    byId("entry").onsubmit = (event) => {
      event.preventDefault();
      void this.#submit(join);
    };
  }

  /** @param {string} [problem] Why the person is here and not in the meeting. */
  open(problem) {
    if (linkedMeeting) this.#token.value = memory.token;
    if (memory.checking && !problem && (this.#demo || this.#claims())) return void this.#test();
    showScreen("lobby");
    byId("token-field").hidden = Boolean(this.#demo || linkedMeeting || this.#claims());
    this.#review();
    if (problem) setText(byId("lobby-problem"), problem);
    byId(this.#demo ? "name" : linkedMeeting || this.#claims() ? "join" : "token").focus();
  }

  async #test() {
    if (this.#token.readOnly) return; // a join is under way
    remember({ checking: false });
    this.#keepFields();
    this.#devices.stop();
    const entry = () => (this.#demo ? demoEntry(memory.room, memory.name) : invitedEntry(memory.token));
    await testConnection(entry, () => this.open());
  }

  #keepFields() {
    remember({ token: tokenIn(this.#token.value), name: this.#name.value, room: this.#rooms.value });
  }

  #claims() {
    try {
      return readToken(tokenIn(this.#token.value));
    } catch {
      return undefined;
    }
  }

  /** Finds out what the person may do, and shows it. */
  #review() {
    this.#reviews++;
    this.#showOver(false);
    for (const id of ["lobby-bar", "lobby-problem", "device-problem"]) setText(byId(id), "");
    this.#bill();
    if (this.#demo) {
      const room = this.#demo.rooms[this.#rooms.selectedIndex];
      this.#offer(t("Open this page in a second tab to meet yourself from another region."), (kind) => !room?.watch_only && (kind === "microphone" || !room?.language));
    } else {
      void this.#checkInvitation();
    }
  }

  /** @param {EventDetails} event */
  #bill({ title, starts, logo } = {}) {
    setText(byId("lobby-title"), title || (!this.#demo && this.#claims()?.meeting) || linkedMeeting || t("Join a meeting"));
    setText(byId("lobby-start"), startWords(starts));
    showPicture("lobby-logo", logo);
  }

  async #checkInvitation() {
    const token = tokenIn(this.#token.value);
    const claims = this.#claims();
    const review = this.#reviews;
    showRecordings(claims ? token : "");
    if (!claims) return this.#refuse(token && flawIn(token));
    this.#refused = false;
    this.#offer(t("Checking your invitation…"));
    this.#showBusy(t("Checking…")); // a join now would send devices that the person has had no chance to turn off
    const waits = () => review === this.#reviews && !byId("lobby").hidden;
    const ask = (later = true) => checkInvitation(token).catch((error) => void (waits() && bars(error) && this.#bar(error, later)));
    const first = await ask(false);
    if (!waits() || (first && followEvent(first.event?.language))) return;
    this.#describe(claims, first ?? { role: claims.role, muted: [], relays: [] }); // a relay that cannot tell leaves it to the join, which tries others too
    this.#start();
    for (await sleep(askEvery); waits(); await sleep(askEvery)) {
      const standing = document.hidden ? undefined : await ask();
      if (!standing || !waits()) continue;
      if (byId("lobby-recorded").hidden && standing.recording) void offerRecordings(byId("lobby-recordings"), token);
      this.#devices.dropForbidden(); // so a ban that is lifted starts nothing
      this.#describe(claims, standing);
      this.#devices.dropForbidden();
    }
  }

  /**
   * @param {Claims} claims
   * @param {Awaited<ReturnType<typeof checkInvitation>>} standing
   */
  #describe({ name, participant, language }, { role, muted, relays, event, recording, over = false }) {
    learnRelays(relays);
    this.#bill(event);
    byId("lobby-recorded").hidden = !recording;
    this.#showOver(over, role === "host" || role === "speaker" || Boolean(event?.open));
    const sends = role !== "audience" && !over;
    const who = { name: name || participant, language: language && nameOf(language) };
    const note = over ? t("This event has ended.") : sends ? `${language ? t("You join as {name}, to interpret into {language}.", who) : t("You join as {name}.", who)} ${banWords(bannedOf(role, muted))}`.trim() : t("You join as {name}, to watch and listen.", who);
    if (note !== byId("lobby-note").textContent && byId("device-problem").textContent === forbiddenWords) setText(byId("device-problem"), "");
    this.#allow(note, (kind) => sends && !muted.includes(kind) && (kind === "microphone" || !language));
  }

  /**
   * @param {boolean} over
   * @param {boolean} mayBegin Whether the person could hold it again.
   */
  #showOver(over, mayBegin = false) {
    const changed = over !== this.#over;
    this.#over = over;
    byId("entry").classList.toggle("over", over);
    byId("test-connection").hidden = over;
    byId("join").hidden = over && !mayBegin;
    byId("join").classList.toggle("primary", !over);
    if (changed && !byId("join").ariaDisabled) this.#showBusy("");
    if (changed && over) byId("join").blur();
  }

  /** Has the button say what it waits for, or with nothing offer to join. @param {string} words */
  #showBusy(words) {
    byId("join").ariaDisabled = words ? "true" : null; // a disabled button would lose the focus
    setText(byId("join"), words || (this.#over ? t("Open it again") : t("Join")));
  }

  /**
   * @param {unknown} error
   * @param {boolean} later The lobby has been open for a while, so a meeting may have come and gone unseen.
   */
  #bar(error, later = true) {
    if (later && reasonOf(error) === "meeting_ended") showRecordings(tokenIn(this.#token.value));
    const review = ++this.#reviews;
    const byHost = reasonOf(error) !== "bad_token";
    this.#refuse(linkedMeeting && !byHost ? t("Your sign-in is no longer valid. Sign in again.") : failureWords(error), byHost);
    if (!isRemoval(error)) return;
    this.#devices.dropForbidden(); // or they would start when a host lets the person back in
    void awaitReadmission(tokenIn(this.#token.value), () => review === this.#reviews, () => this.#review());
  }

  /**
   * @param {string} words
   * @param {boolean} byHost Whether the link itself is sound.
   */
  #refuse(words, byHost = false) {
    this.#refused = true;
    this.#showOver(false);
    byId("test-connection").hidden = true;
    this.#offer(linkedMeeting ? t("Sign in with your work account to join.") : byHost ? "" : t("Open the link in your invitation, or paste it here."));
    byId("token-field").hidden = byHost || Boolean(linkedMeeting);
    if (linkedMeeting) setText(byId("join"), t("Sign in"));
    setText(byId("lobby-bar"), byHost ? words : "");
    setText(byId("lobby-problem"), byHost ? "" : words);
  }

  /**
   * @param {string} note
   * @param {(kind: Kind) => boolean} [allowed]
   */
  #offer(note, allowed = () => false) {
    this.#allow(note, allowed);
    this.#start();
  }

  /**
   * @param {string} note
   * @param {(kind: Kind) => boolean} allowed
   */
  #allow(note, allowed) {
    setText(byId("lobby-note"), note);
    byId("preview").hidden = !allowed("camera") && !allowed("microphone");
    byId("lobby-camera").hidden = !allowed("camera") && Boolean((this.#demo?.rooms[this.#rooms.selectedIndex] ?? this.#claims())?.language);
    this.#devices.allowed = allowed;
  }

  #start() {
    this.#showBusy("");
    this.#devices.restore();
  }

  #notePreview() {
    const note = !this.#devices.wanted("camera") ? t("Your camera is off") : this.#devices.tracks.has("camera") ? "" : t("Starting your camera…");
    setText(byId("preview-note"), note);
  }

  /** @param {string} kind */
  #preview(kind) {
    const shown = !byId("lobby").hidden;
    if (kind === "camera") {
      const track = shown ? this.#devices.tracks.get(kind) : undefined;
      byId("preview-video", HTMLVideoElement).srcObject = track ? new MediaStream([track]) : null;
      this.#notePreview();
    } else if (kind === "microphone") {
      const track = shown ? this.#devices.tracks.get(kind) : undefined;
      this.#stopLevel();
      const measured = track && "AudioContext" in window;
      this.#stopLevel = measured ? showLevel(track, byId("level", HTMLMeterElement)) : () => {};
      byId("level").hidden = !measured;
    }
  }

  /** @param {(entry: Entry) => Promise<void>} join */
  async #submit(join) {
    if (byId("join").ariaDisabled === "true" || byId("join").hidden) return;
    if (linkedMeeting && this.#refused) return signIn().then(() => this.open(), (error) => this.#refuse(failureWords(error)));
    if (!this.#demo && !this.#claims()) return setText(byId("lobby-problem"), flawIn(tokenIn(this.#token.value), t("That is not an invitation link or a token.")));
    if (this.#refused) return this.#review(); // a host may have let the person back in, who has yet to see their preview
    this.#showBusy(t("Joining…"));
    this.#token.readOnly = true;
    setText(byId("lobby-problem"), "");
    try {
      this.#keepFields();
      this.#devices.dropForbidden();
      await join(this.#demo ? await demoEntry(memory.room, memory.name) : invitedEntry(memory.token));
      this.#preview("camera");
      this.#preview("microphone");
    } catch (error) {
      if (bars(error) && !this.#demo) this.#bar(error);
      else setText(byId("lobby-problem"), failureWords(error));
    } finally {
      this.#showBusy("");
      this.#token.readOnly = false;
    }
  }
}

/** @param {string} token */
function showRecordings(token) {
  void offerRecordings(byId("lobby-recordings"), token, (title) => setText(byId("lobby-title"), title));
}

/**
 * @param {MediaStreamTrack} track
 * @param {HTMLMeterElement} meter
 * @returns {() => void} Stops it.
 */
function showLevel(track, meter) {
  const context = new AudioContext();
  const analyser = context.createAnalyser();
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    meter.value = Math.max(Math.sqrt(Math.max(...samples, 0)), 0.8 * meter.value);
  }, levelEvery);
  return () => {
    clearInterval(timer);
    void context.close();
  };
}

/**
 * Why a text is no invitation. An identity provider's ordinary token is whole, and names no meeting.
 * @param {string} token
 */
function flawIn(token, ifMalformed = t("That invitation is cut short or damaged. Copy the whole link, or ask for a new one.")) {
  try {
    readToken(token);
  } catch (error) {
    if (error instanceof MeetingError && error.detail !== malformed) return t("This link opens no meeting: {why}. Tell whoever sent it.", { why: error.detail });
  }
  return ifMalformed;
}
