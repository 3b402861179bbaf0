// Keys, on any keyboard layout. Nothing here touches the page.

/** @type {Record<string, string>} */
const shifted = { Comma: "<", Period: ">" };

/**
 * A key's name in lower case. Where the layout's script is not Latin, that is the character at its place on a US keyboard.
 * @param {Pick<KeyboardEvent, "key" | "code" | "shiftKey">} event
 */
export function keyOf({ key, code, shiftKey }) {
  const foreign = /^[^\p{ASCII}\p{Script=Latin}]+$/u.test(key);
  return ((foreign && (/^Key(.)$/.exec(code)?.[1] ?? (shiftKey && shifted[code]))) || key).toLowerCase();
}

/**
 * Whether a key belongs to an input method. Safari ends the composition before the key that confirms it, which only its code shows.
 * @param {KeyboardEvent} event
 */
export const composes = (event) => event.isComposing || event.keyCode === 229;
