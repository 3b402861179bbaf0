# From 6 relays to 20 and back during a meeting, 10 times over with new names. No file is edited.
name: in-and-out
seed: 1
duration: 202s
zones: 3
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 35ms, capacity: 400Mbps, loss: 0.5%}]

meetings:
  - name: talk
    attendees: {east: 90, west: 90}
    join_over: 5s
    attendee_turnover: 10%
    senders: {east: 3, west: 2}
    speaker: {every: 4s}
    audio: {}
    activity: {questions: 1, chat: 3}
    views: [{share: 100%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}]

events:
  - {at: 2s, add: {east: 7, west: 7}}
  - {at: 14s, drain: east-4}
  - {at: 14s, drain: east-5}
  - {at: 14s, drain: east-6}
  - {at: 14s, drain: east-7}
  - {at: 14s, drain: east-8}
  - {at: 14s, drain: east-9}
  - {at: 14s, drain: east-10}
  - {at: 14s, drain: west-4}
  - {at: 14s, drain: west-5}
  - {at: 14s, drain: west-6}
  - {at: 14s, drain: west-7}
  - {at: 14s, drain: west-8}
  - {at: 14s, drain: west-9}
  - {at: 14s, drain: west-10}
  - {at: 22s, add: {east: 7, west: 7}}
  - {at: 34s, drain: east-11}
  - {at: 34s, drain: east-12}
  - {at: 34s, drain: east-13}
  - {at: 34s, drain: east-14}
  - {at: 34s, drain: east-15}
  - {at: 34s, drain: east-16}
  - {at: 34s, drain: east-17}
  - {at: 34s, drain: west-11}
  - {at: 34s, drain: west-12}
  - {at: 34s, drain: west-13}
  - {at: 34s, drain: west-14}
  - {at: 34s, drain: west-15}
  - {at: 34s, drain: west-16}
  - {at: 34s, drain: west-17}
  - {at: 42s, add: {east: 7, west: 7}}
  - {at: 54s, drain: east-18}
  - {at: 54s, drain: east-19}
  - {at: 54s, drain: east-20}
  - {at: 54s, drain: east-21}
  - {at: 54s, drain: east-22}
  - {at: 54s, drain: east-23}
  - {at: 54s, drain: east-24}
  - {at: 54s, drain: west-18}
  - {at: 54s, drain: west-19}
  - {at: 54s, drain: west-20}
  - {at: 54s, drain: west-21}
  - {at: 54s, drain: west-22}
  - {at: 54s, drain: west-23}
  - {at: 54s, drain: west-24}
  - {at: 62s, add: {east: 7, west: 7}}
  - {at: 74s, drain: east-25}
  - {at: 74s, drain: east-26}
  - {at: 74s, drain: east-27}
  - {at: 74s, drain: east-28}
  - {at: 74s, drain: east-29}
  - {at: 74s, drain: east-30}
  - {at: 74s, drain: east-31}
  - {at: 74s, drain: west-25}
  - {at: 74s, drain: west-26}
  - {at: 74s, drain: west-27}
  - {at: 74s, drain: west-28}
  - {at: 74s, drain: west-29}
  - {at: 74s, drain: west-30}
  - {at: 74s, drain: west-31}
  - {at: 82s, add: {east: 7, west: 7}}
  - {at: 94s, drain: east-32}
  - {at: 94s, drain: east-33}
  - {at: 94s, drain: east-34}
  - {at: 94s, drain: east-35}
  - {at: 94s, drain: east-36}
  - {at: 94s, drain: east-37}
  - {at: 94s, drain: east-38}
  - {at: 94s, drain: west-32}
  - {at: 94s, drain: west-33}
  - {at: 94s, drain: west-34}
  - {at: 94s, drain: west-35}
  - {at: 94s, drain: west-36}
  - {at: 94s, drain: west-37}
  - {at: 94s, drain: west-38}
  - {at: 102s, add: {east: 7, west: 7}}
  - {at: 114s, drain: east-39}
  - {at: 114s, drain: east-40}
  - {at: 114s, drain: east-41}
  - {at: 114s, drain: east-42}
  - {at: 114s, drain: east-43}
  - {at: 114s, drain: east-44}
  - {at: 114s, drain: east-45}
  - {at: 114s, drain: west-39}
  - {at: 114s, drain: west-40}
  - {at: 114s, drain: west-41}
  - {at: 114s, drain: west-42}
  - {at: 114s, drain: west-43}
  - {at: 114s, drain: west-44}
  - {at: 114s, drain: west-45}
  - {at: 122s, add: {east: 7, west: 7}}
  - {at: 134s, drain: east-46}
  - {at: 134s, drain: east-47}
  - {at: 134s, drain: east-48}
  - {at: 134s, drain: east-49}
  - {at: 134s, drain: east-50}
  - {at: 134s, drain: east-51}
  - {at: 134s, drain: east-52}
  - {at: 134s, drain: west-46}
  - {at: 134s, drain: west-47}
  - {at: 134s, drain: west-48}
  - {at: 134s, drain: west-49}
  - {at: 134s, drain: west-50}
  - {at: 134s, drain: west-51}
  - {at: 134s, drain: west-52}
  - {at: 142s, add: {east: 7, west: 7}}
  - {at: 154s, drain: east-53}
  - {at: 154s, drain: east-54}
  - {at: 154s, drain: east-55}
  - {at: 154s, drain: east-56}
  - {at: 154s, drain: east-57}
  - {at: 154s, drain: east-58}
  - {at: 154s, drain: east-59}
  - {at: 154s, drain: west-53}
  - {at: 154s, drain: west-54}
  - {at: 154s, drain: west-55}
  - {at: 154s, drain: west-56}
  - {at: 154s, drain: west-57}
  - {at: 154s, drain: west-58}
  - {at: 154s, drain: west-59}
  - {at: 162s, add: {east: 7, west: 7}}
  - {at: 174s, drain: east-60}
  - {at: 174s, drain: east-61}
  - {at: 174s, drain: east-62}
  - {at: 174s, drain: east-63}
  - {at: 174s, drain: east-64}
  - {at: 174s, drain: east-65}
  - {at: 174s, drain: east-66}
  - {at: 174s, drain: west-60}
  - {at: 174s, drain: west-61}
  - {at: 174s, drain: west-62}
  - {at: 174s, drain: west-63}
  - {at: 174s, drain: west-64}
  - {at: 174s, drain: west-65}
  - {at: 174s, drain: west-66}
  - {at: 182s, add: {east: 7, west: 7}}
  - {at: 194s, drain: east-67}
  - {at: 194s, drain: east-68}
  - {at: 194s, drain: east-69}
  - {at: 194s, drain: east-70}
  - {at: 194s, drain: east-71}
  - {at: 194s, drain: east-72}
  - {at: 194s, drain: east-73}
  - {at: 194s, drain: west-67}
  - {at: 194s, drain: west-68}
  - {at: 194s, drain: west-69}
  - {at: 194s, drain: west-70}
  - {at: 194s, drain: west-71}
  - {at: 194s, drain: west-72}
  - {at: 194s, drain: west-73}
