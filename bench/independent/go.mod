module readgate/bench/independent

go 1.26
