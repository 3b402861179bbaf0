// Passes every frame on, and reports its last bytes, which hold its tag.

const tailBytes = 64;

self.onrtctransform = ({ transformer: { readable, writable } }) => {
  const transform = (frame, next) => {
    const { rtpTimestamp = frame.timestamp } = frame.getMetadata();
    const tail = btoa(String.fromCharCode(...new Uint8Array(frame.data.slice(-tailBytes))));
    self.postMessage({ at: performance.timeOrigin + performance.now(), rtpTimestamp, tail });
    next.enqueue(frame);
  };
  readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable).catch(() => {}); // it ends with its connection
};
