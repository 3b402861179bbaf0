# A new trunk lost base packets beside higher layers

**Found by.** The review of the release at cb3363e.

A survey's train uses up a policer's tokens, and the link was unpaced and open to every layer meanwhile. A policer deeper than the train's 288 kB passed for a wide trunk,
and so did one of over 16 Mbps, which cut the train's head off but let its tail through.

A new trunk now carries only base layers, paced, until its survey ends, and for 1.1 s more if it has found a limit that drops. A train that passes whole is followed by the rest of 1 MB.
One that is cut off is followed by faster tails, up to 250 Mbps.

`TestANewTrunkCarriesOnlyBaseLayersUntilItIsSurveyed`, `TestASurveyFindsDeepAndFastPolicers`, and the regressions `higher-layers-beside-the-survey-…` and `policer-deeper-…` show it.

Trees then moved onto a trunk that a reload had added while it still refused higher layers, and pictures stopped for 360 ms. They now wait for it as for a trunk that returns.

**Cost.** 736 kB more each way for a new trunk that shows no limit, and 0.6 s of base layers at a round trip of 100 ms. A gateway that takes over from another surveys nothing.
