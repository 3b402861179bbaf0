// The lists from which a person picks a camera, a microphone and speakers.

import { element, setChildren } from "./dom.js";
import { t } from "./language.js";
import { memory } from "./memory.js";

/** @import { Devices } from "./devices.js" */

const choices = /** @type {const} */ ([
  { name: "camera", type: "videoinput", label: t("Camera") },
  { name: "microphone", type: "audioinput", label: t("Microphone") },
  { name: "output", type: "audiooutput", label: t("Speakers") },
]);

const canChooseOutput = Boolean(navigator.mediaDevices) && "setSinkId" in HTMLMediaElement.prototype;

/**
 * Keeps a list of each type of device up to date. A browser names them only once one is allowed.
 * @param {Devices} devices
 * @param {HTMLElement} parent
 */
export function bindChoices(devices, parent) {
  const fields = choices.filter(({ name }) => name !== "output" || canChooseOutput).map(({ name, type, label }) => {
    const select = element("select", { name, onchange: () => devices.choose(name, select.value) });
    return { name, type, select, field: element("label", { className: name === "output" ? "" : "for-senders" }, label, select) };
  });
  const draw = () => {
    for (const { name, type, select } of fields) {
      const current = (name !== "output" && devices.tracks.get(name)?.getSettings().deviceId) || memory.chosen[name];
      const found = devices.listed.filter(({ kind }) => kind === type);
      select.replaceChildren(...found.map(({ label, deviceId }, index) => new Option(label || t("Device {number}", { number: index + 1 }), deviceId, false, deviceId === current)));
    }
    setChildren(parent, fields.filter(({ select }) => select.length > 0).map(({ field }) => field));
  };
  devices.on("listed", draw);
  draw();
}

/**
 * Offers speakers to somebody who has no microphone on. Firefox has a picker, and other browsers list them only to a page that may use a microphone.
 * @param {Devices} devices
 * @param {HTMLElement} offer
 */
export function bindOutputOffer(devices, offer) {
  const mediaDevices = /** @type {MediaDevices & {selectAudioOutput?: () => Promise<MediaDeviceInfo>}} */ (navigator.mediaDevices);
  const hasPicker = Boolean(mediaDevices?.selectAudioOutput);
  const note = offer.appendChild(element("p", { className: "faint", role: "status" }));
  const ask = async () => {
    if (mediaDevices.selectAudioOutput) return devices.choose("output", (await mediaDevices.selectAudioOutput()).deviceId);
    const stream = await mediaDevices.getUserMedia({ audio: true });
    await devices.relist();
    for (const track of stream.getTracks()) track.stop();
  };
  const onclick = () => ask().catch(() => (note.textContent = t("The meeting plays on your system’s speakers. You can change those in the system’s settings.")));
  offer.prepend(element("button", { type: "button", onclick }, t("Choose speakers")));
  if (!hasPicker) note.textContent = t("Your browser will ask for the microphone, since only then does it list speakers. Nothing is sent.");
  const draw = () => (offer.hidden = !canChooseOutput || (!hasPicker && devices.listed.some(({ kind }) => kind === "audiooutput")));
  devices.on("listed", draw);
  draw();
}
