import assert from "node:assert/strict";
import { test } from "node:test";

import { stock } from "../src/elements.js";
import { tokenFor, World } from "./world.js";

const screen = { id: 7, kind: "screen", participant: "ada" };

/** A viewer with two slots. `play` puts a slide of the screen into one, and `drawn` is what a new canvas gets at once. */
async function viewer(mock) {
  const world = new World(mock, () => tokenFor(3600, "audience"), { slots: 2 });
  const videos = [];
  Object.assign(globalThis, {
    MediaStream: Set,
    HTMLMediaElement: {},
    DOMMatrix: class {
      translate = () => this;
      rotate = () => this;
    },
    VideoFrame: class {
      constructor({ slide }) {
        Object.assign(this, { slide, displayWidth: 16, displayHeight: 9, close() {} });
      }
    },
    RTCPeerConnection: class extends RTCPeerConnection {
      addTransceiver() {
        return { ...super.addTransceiver(), receiver: { getContributingSources: () => [{ source: screen.id, rtpTimestamp: 0 }] } };
      }
    },
  });
  document.createElement = () => ({
    async play() {
      videos.push(this);
    },
    requestVideoFrameCallback(callback) {
      this.onframe = callback;
    },
  });
  stock("video", 0);
  const tell = async (message) => {
    world.held.socket.tell({ type: "sources", ...message });
    await world.pass(100);
  };
  await world.pass(500);
  await tell({ sources: [screen] });
  const play = (slot, slide) => Object.assign(videos[slot], { slide }).onframe(0, { rtpTimestamp: 0 });
  const drawn = () => {
    const slides = [];
    world.meeting.show({ getContext: () => ({ setTransform() {}, drawImage: ({ slide }) => slides.push(slide) }) }, { source: screen.id, layer: "low" });
    return slides;
  };
  return { tell, play, drawn };
}

for (const [from, to] of [[0, 1], [1, 0]]) {
  test(`a screen that has gone from slot ${from} to slot ${to} is drawn from there alone`, async ({ mock }) => {
    const { play, drawn } = await viewer(mock);
    play(from, "first");
    play(to, "second");
    assert.deepEqual(drawn(), ["second"]);
  });
}

for (const ending of [{ gone: [screen.id] }, { full: true }]) {
  test(`a new share does not begin with the last slide of one that ended by ${Object.keys(ending)}`, async ({ mock }) => {
    const { tell, play, drawn } = await viewer(mock);
    play(0, "first");
    await tell(ending);
    await tell({ sources: [screen] });
    assert.deepEqual(drawn(), []);
  });
}
