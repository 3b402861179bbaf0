import { Meeting } from "../src/index.js";

const meeting = new Meeting({
  relays: ["https://east.example.com", "https://west.example.com"],
  token: () => fetch("/my-token").then((response) => response.text()),
});
meeting.show(document.body.appendChild(document.createElement("canvas")));
await meeting.join();
const [camera] = (await navigator.mediaDevices.getUserMedia({ video: { width: 1280, height: 720 } })).getTracks();
await meeting.publish("camera", camera ?? null);
