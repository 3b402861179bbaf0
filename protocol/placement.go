package protocol

// Prefer asks a client to move to the relay that the message's Prefer names, as from one that drains.
// A client may ignore it, and stays if that relay will not do.
const Prefer Type = "prefer"
