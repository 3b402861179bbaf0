package edge

// SetCrew says whether the client also has what is off air. At first it does not.
func (c *Client) SetCrew(crew bool) {
	if c.attached() && c.member.SetCrew(crew) {
		c.subscriber.Recast(c.meeting.shard.polledAt)
	}
}
