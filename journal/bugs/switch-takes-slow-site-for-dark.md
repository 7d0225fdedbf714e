# `switch` omitted its checks if the active site was slow to answer

**Found by** an independent model's review, and its test with SASL and a round trip of 90 ms.

**Symptom.** A planned switch away from a healthy Harbor moved the route to a site without workers, and exited with 0.

**Cause.** A site counted as dark unless a new consumer had read its routes within 1 s, which takes about nine round trips, and more with SASL.

**Fix.** `SiteSurvey` decides on evidence. A silent site is dark once no answering site's workers have a connection to it, and some of them have had its positions since their start. Otherwise the command waits for up to 20 s.
After that, the site still counts as running while another has current positions from it.

**Cost.** A switch away from a dark site waits until the workers have lost their connections. It waits 20 s instead of 1 s if no worker answers, or if the site's workers outlive its brokers. `--force` does not wait.

**Test.** `SiteSurveyTest`.
