package dev.tidemark.core;

import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.module.SimpleModule;

/** Calls constructors by reflection. Jackson itself adapts a method handle to the argument array on every call. */
final class RecordInstantiatorModule extends SimpleModule {
    private static final long serialVersionUID = 1;

    @Override
    public void setupModule(SetupContext context) {
        context.addValueInstantiators(new ValueInstantiators.Base() {
            @Override
            public ValueInstantiator modifyValueInstantiator(
                    DeserializationConfig config, BeanDescription.Supplier description, ValueInstantiator original) {
                return original instanceof StdValueInstantiator standard
                                && standard.getWithArgsCreator() != null
                                && standard.getWithArgsCreator().getMember() instanceof Constructor<?> constructor
                                && constructor.trySetAccessible()
                        ? new ReflectiveInstantiator(standard, constructor)
                        : original;
            }
        });
    }

    private static final class ReflectiveInstantiator extends StdValueInstantiator {
        private final Constructor<?> constructor;

        ReflectiveInstantiator(StdValueInstantiator original, Constructor<?> constructor) {
            super(original);
            this.constructor = constructor;
        }

        @Override
        public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
            try {
                return constructor.newInstance(arguments);
            } catch (ReflectiveOperationException | IllegalArgumentException e) {
                return context.handleInstantiationProblem(getValueClass(), arguments, rewrapCtorProblem(context, e));
            }
        }
    }
}
