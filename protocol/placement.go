package protocol

// Prefer asks a client to move to the relay that the message's Prefer names, as from one that drains.
// A client may ignore it, and stays if that relay will not do.
const Prefer Type = "prefer"

// Fallback has Shares, which replace those of the Hello.
const Fallback Type = "fallback"

// Shares says, by name, what percentage of a relay's clients each neighbour should take if the relay fails or drains.
// What they lack of AllShares should go to another region. With no Shares, any neighbour is as good as another.
type Shares map[string]int

// AllShares is the sum of Shares that leave nobody out.
const AllShares = 100

// Reserve has a Token, and maybe Resume. It asks a relay to keep a connection open with no Join, for a client to use when its own relay fails.
// With Relay it is a second spare, which is only for the loss of that Relay's region.
const Reserve Type = "reserve"
