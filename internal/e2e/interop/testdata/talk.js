// People who talk, hear each other and watch whoever has the floor.
class Talker extends Peer {
  floor = 0;

  handle(message) {
    if (message.type === 'floor') this.floor = message.source ?? 0;
    super.handle(message);
  }

  async enter(url, token, voices) {
    // Everybody here has the same fake microphone, which an echo canceller would take for an echo.
    const own = await navigator.mediaDevices.getUserMedia({video: {width: 320, height: 180}, audio: {echoCancellation: false}});
    [this.microphone] = own.getAudioTracks();
    this.microphone.enabled = false;
    const [camera, microphone] = [own.getVideoTracks()[0], this.microphone].map(track => this.pc.addTransceiver(track, {direction: 'sendonly'}));
    this.slots = ['video', ...Array(voices).fill('audio')].map(kind => this.pc.addTransceiver(kind, {direction: 'recvonly'}).receiver);
    for (const {track} of this.slots) {
      document.body.append(Object.assign(document.createElement(track.kind), {autoplay: true, srcObject: new MediaStream([track])}));
    }
    const publish = () => [{mid: camera.mid, kind: 'camera'}, {mid: microphone.mid, kind: 'microphone'}];
    await this.join(url, () => ({token, publish: publish(), view: {version: 1, stage: {layer: 'low'}}}));
  }

  async state() {
    const inbound = [...(await this.pc.getStats()).values()].filter(s => s.type === 'inbound-rtp');
    const [video] = inbound.filter(s => s.kind === 'video'), audio = inbound.filter(s => s.kind === 'audio');
    const sum = field => audio.reduce((total, s) => total + (s[field] ?? 0), 0);
    const [live] = audio.filter(s => s.packetsReceived).sort((a, b) => b.lastPacketReceivedTimestamp - a.lastPacketReceivedTimestamp);
    return {
      camera: this.published[0].source,
      microphone: this.published[1].source,
      floor: this.floor,
      stage: this.slots[0].getContributingSources()[0]?.source ?? 0,
      voices: this.slots.slice(1).flatMap(slot => slot.getContributingSources().map(s => s.source)),
      packets: sum('packetsReceived'),
      lost: sum('packetsLost'),
      energy: sum('totalAudioEnergy'),
      bufferedMore: 1000 * (live?.jitterBufferDelay / live?.jitterBufferEmittedCount - video?.jitterBufferDelay / video?.jitterBufferEmittedCount) || 0,
      // Both are the sender reports' dates of what is playing now.
      soundAhead: live?.estimatedPlayoutTimestamp && video?.estimatedPlayoutTimestamp ? live.estimatedPlayoutTimestamp - video.estimatedPlayoutTimestamp : null,
    };
  }
}

const talkers = [new Talker(), new Talker()];
