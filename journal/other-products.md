# Where the README's table of other products comes from

We ran none of these products for the table. Each cell is from a stored copy of its maker's documentation, and of most web pages only the opening was read.
The two Teams documents are of March 2024 and October 2023, so Teams may have more now. A "?" is a cell for which we found no source, and does not mean "no".

| Product | Cell | Source |
|---|---|---|
| Teams | 20,000 attendees, with Premium; eCDN; attendees on HTTPS; translated captions | `Teams/plan-town-halls.md` in github.com/MicrosoftDocs/OfficeDocs-SkypeForBusiness |
| Teams | Interpreters | `Teams/meeting-webinar-town-hall-feature-comparison.md`, in the same |
| Teams | Seven presenters on screen; the app | Microsoft Support, "Get started with town hall" and "Attend a town hall" |
| Zoom | 100,000 attendees; Mesh | support.zoom.com, KB0063766 and KB0061864 |
| Zoom | Nine in the spotlight | community.zoom.com, "Simultaneous Panelists - 4 speakers on at one time" |
| Zoom | Recorded layouts | support.zoom.com, KB0062314 and KB0062627 |
| Zoom | Interpreters and the app; translated captions; RTMP | support.zoom.com, KB0064768, KB0082871 and KB0059831 |
| LiveKit | A room must fit one node | docs.livekit.io/transport/self-hosting/distributed |
| LiveKit | Recorded layouts, RTMP and HLS | docs.livekit.io/home/egress/overview |
| LiveKit | SDKs | docs.livekit.io/realtime/client/connect |

Trunkline's 50,000 is [one valid run](runs-on-many-hosts.md#the-climb-to-100000) with synthetic viewers. The others' sizes are their products' limits.
