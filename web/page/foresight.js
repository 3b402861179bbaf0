import { element } from "./dom.js";
import { memory } from "./memory.js";
import { pageSize, seatsOf, stageOf } from "./seats.js";

/** @import { Meeting } from "../src/index.js" */

/**
 * Asks for the pictures that the room is likely to show, while the join is under way. Their keyframes are then
 * fetched during the handshake. The room's own view replaces this one, so a wrong guess costs little.
 * @param {Meeting} meeting
 * @returns {() => void} Ends that.
 */
export function foresee(meeting) {
  const upright = innerHeight > innerWidth;
  const gallery = upright ? { width: innerWidth, height: 0.3 * innerHeight } : { width: 0.17 * innerWidth, height: 0.8 * innerHeight };
  const stage = element("canvas");
  const tiles = Array.from({ length: pageSize(9, 150, gallery) }, () => element("canvas"));
  Object.assign(stage.style, { position: "fixed", visibility: "hidden", width: upright ? "100vw" : "80vw", height: "80vh" });
  document.body.append(stage);

  const guess = () => {
    const { floor, scene, sources, me } = meeting;
    const seats = scene ? [] : seatsOf([...sources.values()], [], floor).filter(({ video, participant }) => video && participant !== me?.participant);
    const chosen = stageOf(seats, memory.pin, seats.find(({ video }) => video === floor)?.key ?? "")?.video;
    if (scene) meeting.hide(stage);
    else meeting.show(stage, chosen && chosen !== floor ? { source: chosen.id, stage: true } : {});
    for (const [place, canvas] of tiles.entries()) {
      const source = seats[place]?.video?.id;
      if (source) meeting.show(canvas, { source, layer: "low" });
      else meeting.hide(canvas);
    }
  };
  const stop = memory.even ? undefined : meeting.on("change", guess); // the size of even tiles depends on their number
  if (stop) guess();
  return () => {
    stop?.();
    for (const canvas of [stage, ...tiles]) meeting.hide(canvas);
    stage.remove();
  };
}
