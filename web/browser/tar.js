// Packs files into an archive that `tar` unpacks.

const BLOCK_BYTES = 512;

/**
 * @param {string} folder
 * @param {string} name
 * @param {number} size
 */
function header(folder, name, size) {
  if (name.length > 100) throw new Error(`the name ${name} is too long for an archive`);
  const block = new Uint8Array(BLOCK_BYTES);
  /** @type {(at: number, text: string) => unknown} */
  const put = (at, text) => new TextEncoder().encodeInto(text, block.subarray(at));
  /** @type {(value: number, digits: number) => string} */
  const octal = (value, digits) => `${value.toString(8).padStart(digits, "0")}\0`;
  const now = Math.floor(Date.now() / 1000);
  put(0, name);
  // The checksum counts its own field as spaces.
  const mode = [0o600, 0, 0].map((value) => octal(value, 7)).join("");
  put(100, `${mode}${octal(size, 11)}${octal(now, 11)}        0`);
  put(257, "ustar\x0000");
  put(345, folder);
  const sum = block.reduce((sum, byte) => sum + byte);
  put(148, octal(sum, 6));
  return block;
}

/**
 * @param {string} folder
 * @param {[string, Uint8Array<ArrayBuffer>][]} files
 */
export function tar(folder, files) {
  const parts = files.flatMap(([name, bytes]) => [
    header(folder, name, bytes.length),
    bytes,
    new Uint8Array(-bytes.length & (BLOCK_BYTES - 1)),
  ]);
  return new Blob([...parts, new Uint8Array(2 * BLOCK_BYTES)], { type: "application/x-tar" });
}
