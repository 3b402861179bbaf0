import { MeetingError, refusalOf } from "./protocol.js";

/** @import { Message } from "./protocol.js" */
/** @typedef {(hello: Message, dialTime: number) => Promise<void>} Admit Rejects a relay that will not do. */

/** @param {Message} hello */
export function hasStalled({ company }) {
  return company?.relays === 0 && company.regions > 0;
}

/** @param {Message} hello */
export async function admitWilling(hello) {
  if (hello.reason) throw refusalOf(hello);
}

/** @param {Message} hello */
export async function admitDisplaced(hello) {
  if (hello.reason !== "overloaded") await admitWilling(hello);
}

/** @param {Message} hello */
export async function admitSettled(hello) {
  if (hello.starting || hello.apart) throw new MeetingError("stranded");
  await admitWilling(hello);
}

/** @param {Message} hello */
export function admitSpare(hello) {
  return admitSettled(hello.reason === "overloaded" ? { ...hello, reason: undefined } : hello);
}
