# Fresh seeds for release 10

## The question

Do 5,000 fresh seeds pass with the audit of skips on? A seed costs about half a minute of one core, so eight cores need over five hours for them, and 32 about 80 minutes.
So they run on one borrowed machine of 32 cores: a first batch on `1768d0bc`, to find what there is to fix, and the rest on the release's last change of the product.
