package io.varve.bench.rig;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test whose cluster sizes its threads and its timing for the whole machine. {@code
 * bin/test} runs these after the others, so that neither kind starves the other.
 */
@Retention(RetentionPolicy.RUNTIME)
@Tag("quiet")
public @interface OnAQuietMachine {}
